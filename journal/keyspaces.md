# Keyspaces
