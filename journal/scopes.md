# Scopes
