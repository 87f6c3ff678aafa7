# Put monitor.key and authority.pem from the cluster's folder beside this file, and list every node.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tideline
    scheme: https
    tls_config: {ca_file: authority.pem}
    authorization: {credentials_file: monitor.key}
    static_configs:
      - targets: ["a.example:7700", "b.example:7700", "c.example:7700"]
