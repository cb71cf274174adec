# Bulk, and links that need several connections
