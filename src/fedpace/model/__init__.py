"""Model schema, payload encodings, reproducible arithmetic, import and export."""
