# The scripts of a page are joined into one, so their top-level names are shared. tsc checks that they exist.
root: true
extends: eslint:recommended
env: {browser: true, es6: true}
parserOptions: {ecmaVersion: 2020}
rules:
  no-undef: 'off'
  no-unused-vars: [error, {vars: local}]
  eqeqeq: error
  no-eval: error
  no-shadow: error
  no-var: error
  prefer-const: error
  no-restricted-properties: [error, {property: innerHTML}, {property: outerHTML}, {property: insertAdjacentHTML}]
  max-len: [error, 120]
  max-lines-per-function: [error, 70]
  quotes: [error, single]
  semi: error
