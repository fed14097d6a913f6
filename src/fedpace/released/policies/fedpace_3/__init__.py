"""The default policy: small parts with typed state, which `policy.py` composes."""
