root: true
extends: ../web/.eslintrc.yml
