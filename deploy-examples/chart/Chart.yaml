apiVersion: v2
name: exactmerge
description: A fault-tolerant cluster that merges LoRA adapters of mixed rank, exactly
version: 0.11.0
appVersion: 0.11.0
