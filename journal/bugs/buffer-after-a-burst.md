# The buffer stayed large after a burst

`fedpace-4` sized its buffer by the number of devices that it had ever seen. When 15,000 meters uploaded once and left, the buffer of the other 500 went from 7 to 32 for good. Their versions fell from 146 an hour to 101, 47 and 48 in the next three hours. `fedpace-3` had fixed the same symptom, whose cause there was the delays. The test that it left checks only the interval and the job rate.

The buffer now follows the active devices. Each one's gaps between updates add up to the elapsed time, so a version's gaps over its interval estimate their number, with no table of devices. A first update counts with the training's age, which keeps the estimate high in a fleet that is too large for a device to return. A margin of 1.5 is meant to leave a stable fleet's buffer as it was.
