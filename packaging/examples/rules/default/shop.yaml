# The rule of `make demo`. Give a node the directory two levels up as --rules-dir.
groups:
  - name: shop
    interval: 10s
    rules:
      - alert: CheckoutErrors
        expr: |
          sum by (service_name) (rate({service_name="checkout", detected_level="error"}[5m]))
            / sum by (service_name) (rate({service_name="checkout"}[5m]))
            > 0.05
        for: 2m
        labels:
          severity: page
        annotations:
          summary: '{{ $value | humanizePercentage }} of orders fail'
