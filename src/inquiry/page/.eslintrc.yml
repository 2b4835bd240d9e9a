root: true
extends: ../../../lab/.eslintrc.yml
