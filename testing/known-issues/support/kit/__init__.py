"""Labs, faults and clients for the scripts in the folders by subject."""
