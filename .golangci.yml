version: "2"

run:
  build-tags: [external, faultsuite, plantedbugs]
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

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [woodhaven.example/escrowdb]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
