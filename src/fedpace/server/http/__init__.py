"""The HTTP/1.1 server: connections, routing and responses. It knows no endpoint."""
