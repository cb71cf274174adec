# The cold store
