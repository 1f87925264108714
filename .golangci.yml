version: "2"

run:
  build-tags: [conformance, external, faultsuite, plantedbugs]
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  exclusions:
    presets: [std-error-handling]
    rules:
      # The ledger's tests are external packages only because ledgertest imports the ledger, so they import it without a qualifier.
      - path: (ledger|rebuild)/.*_test\.go
        text: dot-imports

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [woodhaven.example/escrowdb]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
