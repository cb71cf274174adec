# Put it beside alerts.yml, and the tls/ca.pem and tokens/read.token from `tidemark init`.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tidemark
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: tls/ca.pem}
    authorization: {credentials_file: tokens/read.token}
    static_configs:
      - targets: [a.example:7400, b.example:7400, c.example:7400]
