root: true
extends: ../src/host/web/.eslintrc.yml
