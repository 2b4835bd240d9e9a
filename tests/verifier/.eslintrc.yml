root: true
extends: ../../lab/.eslintrc.yml
env: {browser: false, node: true}
