"""Makes `python -m fedpace` equivalent to `fedpace`."""

from fedpace.cli.main import main

if __name__ == "__main__":
    main()
