module woodhaven.example/escrowdb

go 1.26.8
