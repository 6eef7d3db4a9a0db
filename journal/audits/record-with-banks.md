# A record of banks

The runs are under way.
