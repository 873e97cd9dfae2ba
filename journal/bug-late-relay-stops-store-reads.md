# A late relay stops the reads of the store

## Problem

In a scenario with random faults and ten catalog commits a second, commits were 22 to 30 s late. A log node had stayed at one catalog version for 23 s, so its exclusion of a peer waited. It had had a slow link.
Another node stayed for 10 s while its outbound traffic was cut. The store's request log shows that neither read a new batch meanwhile.

## Cause

A process reads no batch from the store while it awaits one from a peer. After a timeout it asks any peer that has sent a status since. Under continuous changes there always is one, so the
store was never the fallback.

## Fix

After two late answers in a row, the process reads the store beside its requests, until one is answered in time. One late answer would send a whole fleet to the store for a large batch.

A unit test reproduces the missing reads. The scenario was not repeated. The first node was also starved of processor time, with 0.8 s between two store requests, so this may not be its only cause.
