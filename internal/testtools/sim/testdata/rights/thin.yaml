# The smallest circular: all accounts together hold 28 payments.
extends: circular
name: thin
accounts: 8
