# An example scrape configuration. List every node except the witnesses, which have no HTTP port.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: escrowdb
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/prometheus/escrowdb/ca.pem}
    authorization: {credentials_file: /etc/prometheus/escrowdb/read.token}
    static_configs:
      - labels: {region: us}
        targets: ["10.0.1.10:7100", "10.0.2.10:7100", "10.0.3.10:7100"]
      - labels: {region: eu}
        targets: ["db1.eu.example.com:7100", "db2.eu.example.com:7100", "db3.eu.example.com:7100"]
