"""A policy that steps on the most recent updates, and removes their bias with all the others."""
