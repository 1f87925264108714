# The parts of the OpenAPI document that ledger.proto does not express. List every new route under method.
openapiOptions:
  file:
    - file: api/escrowdb/v1/ledger.proto
      option:
        info:
          title: EscrowDB
          version: "1"
          description: A payment ledger that clears each payment in the region where it arrives.
        securityDefinitions:
          security:
            bearer:
              type: TYPE_API_KEY
              in: IN_HEADER
              name: Authorization
              description: "`Bearer TOKEN`"
        security:
          - securityRequirement:
              bearer: {}
        responses:
          default:
            description: >-
              400, 401, 403, 413: not executed. 404: not found (reads only). 409: the ID was used with another body.
            schema:
              jsonSchema:
                ref: .escrowdb.v1.OperationError
  method:
    - method: escrowdb.v1.Ledger.GetAccount
      option: &read
        parameters: &headers
          headers:
            - name: Consistency-Token
              type: STRING
              description: The consistency tokens of earlier responses, separated by commas. A read waits until it reflects their writes.
            - name: Request-Timeout
              type: STRING
              description: A duration such as 500ms. Default 2s, at most 60s.
    - method: escrowdb.v1.Ledger.CreateAccount
      option: &write
        parameters: *headers
        responses:
          "402":
            description: Refused. The outcome is final for this ID; see reason.
            schema:
              jsonSchema:
                ref: .escrowdb.v1.WriteResponse
    - {method: escrowdb.v1.Ledger.Deposit, option: *write}
    - {method: escrowdb.v1.Ledger.Withdraw, option: *write}
    - {method: escrowdb.v1.Ledger.Transfer, option: *write}
    - {method: escrowdb.v1.Ledger.CreateHold, option: *write}
    - {method: escrowdb.v1.Ledger.AdjustHold, option: *write}
    - {method: escrowdb.v1.Ledger.CaptureHold, option: *write}
    - {method: escrowdb.v1.Ledger.VoidHold, option: *write}
    - {method: escrowdb.v1.Ledger.Refund, option: *write}
    - {method: escrowdb.v1.Ledger.CreateTransaction, option: *write}
    - {method: escrowdb.v1.Ledger.FreezeAccount, option: *write}
    - {method: escrowdb.v1.Ledger.UnfreezeAccount, option: *write}
    - {method: escrowdb.v1.Ledger.CloseAccount, option: *write}
    - {method: escrowdb.v1.Ledger.GetHold, option: *read}
    - {method: escrowdb.v1.Ledger.ListHolds, option: *read}
    - {method: escrowdb.v1.Ledger.ListRefunds, option: *read}
    - {method: escrowdb.v1.Ledger.GetStatement, option: *read}
    - {method: escrowdb.v1.Ledger.GetBalance, option: *read}
    - {method: escrowdb.v1.Ledger.ListAccounts, option: *read}
    - {method: escrowdb.v1.Ledger.ListChanges, option: *read}
    - {method: escrowdb.v1.Ledger.BatchGetAccounts, option: *read}
    - {method: escrowdb.v1.Ledger.GetPayment, option: *read}
    - {method: escrowdb.v1.Ledger.ListEntries, option: *read}
    - {method: escrowdb.v1.Ledger.SetPlacementHint, option: *read}
    - {method: escrowdb.v1.Ledger.ReplayWrites, option: *read}
    - {method: escrowdb.v1.Ledger.GetAudit, option: *read}
    - {method: escrowdb.v1.Ledger.GetStatus, option: *read}
    - {method: escrowdb.v1.Ledger.GetGatewayRoutes, option: *read}
    - {method: escrowdb.v1.Ledger.GetConfiguration, option: *read}
    - {method: escrowdb.v1.Ledger.ApplyConfiguration, option: *read}
