# A window of transfers on full links
