# Compressing values in a mirror

## Problem

A mirror held 1.4 times the raw data outside the heap, and T5 asks for 0.9. Values are 126 of a row's 207 bytes.

## Decision

Mirrors code each value with a learned table of 4,096 symbols of up to 15 bytes. Nodes store values as they are.
