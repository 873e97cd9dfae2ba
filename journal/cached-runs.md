# Runs stay in the page cache

## Problem

A replica moved 3.5 bytes of disk traffic for each appended byte in a zone's return, and 1.3 of them were reads.
